-- A fine leaves nobody in debt.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^fined, cash (%-?%d+)"))
    if value then expect(value >= 0, "%s", message.data) end
  end
end
