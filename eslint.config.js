import js from "@eslint/js";
import typescript from "typescript-eslint";

const markup = "/^((inner|outer)HTML|insertAdjacentHTML|setHTMLUnsafe|srcdoc)$/";

export default typescript.config(
  js.configs.recommended,
  typescript.configs.recommendedTypeChecked,
  {
    files: ["**/*.ts"],
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      eqeqeq: "error",
      "no-restricted-syntax": [
        "error",
        { selector: `Identifier[name=${markup}]`, message: "Users' text must stay text." },
      ],
    },
  },
);
