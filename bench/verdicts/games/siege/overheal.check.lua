-- Healing stops at 100% of health.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^healed %d+ to (%-?%d+)"))
    if value then expect(value <= 100, "%s", message.data) end
  end
end
