-- A depot sells only what it has.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^bought %a+, stock (%-?%d+)"))
    if value then expect(value >= 0, "%s", message.data) end
  end
end
