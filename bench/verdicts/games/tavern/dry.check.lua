-- Nothing is poured from an empty cask.
function check(world, step)
  for _, message in each(step.messages) do
    local value = tonumber(message.data:match("^poured %a+, left (%-?%d+)"))
    if value then expect(value >= 0, "%s", message.data) end
  end
end
