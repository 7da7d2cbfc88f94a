-- Appended to rules.lua in the plain build, where it can see the file's locals.
function plain_state() return inn end
function plain_settings() return { DRINKS, FOLK, RULES, TIP } end
plain_rows = {}
for _, rows in ipairs({ DRINKS, FOLK }) do
  for place, row in ipairs(rows) do plain_rows[row] = place end
end
