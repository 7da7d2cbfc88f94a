-- Repaying a loan never leaves a firm in debt.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^repaid, purse (%-?%d+)"))
    if value then expect(value >= 0, "%s", message.data) end
  end
end
