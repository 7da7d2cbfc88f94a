-- Fame goes up to 100.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^fame (%-?%d+)"))
    if value then expect(value <= 100, "%s", message.data) end
  end
end
