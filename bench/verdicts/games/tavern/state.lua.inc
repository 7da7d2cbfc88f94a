-- Appended to rules.lua in the plain build, where it can see the file's locals.
function plain_state() return inn end
function plain_settings() return { DRINKS, FOLK, RULES, TIP } end
