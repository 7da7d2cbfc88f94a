-- What should be true of Frost Arena's enemies. The first half suits any game of Godot 3.2.

local function text_of(name)  -- A StringName.
  return name._data.cname or name._data.name._cowdata._ptr.text
end

-- By name, where a script keeps each of its variables.
local function places_in(script)
  local map, places = script.member_indices._data, {}
  local entry = map._root.left
  while entry.left ~= map._nil do entry = entry.left end
  while entry do
    places[text_of(entry._key)] = entry._value.index
    entry = entry._next
  end
  return places
end

-- Gives a function that reads the node's numbers by name. `places` are those of its script.
local function reader_for(node, places)
  local members = node.script_instance.members._cowdata._ptr
  return function(name)
    local variant = members[places[name]]
    if variant.type == "INT" then return variant._data._int end
    return variant._data._real
  end
end

local function children_of(node)
  return node["Node::data"].children._cowdata._ptr
end

local ENEMIES, FULL_HEALTH, FULL_SPEED, FASTEST = 20, 100, 4, 25

local RULES = {
  thaw = function(get, number)
    expect(get("frozen_frames") > 0 or get("speed") == FULL_SPEED,
           "enemy %d has thawed, but is still slow", number)
  end,
  health = function(get, number)
    expect(get("health") <= FULL_HEALTH, "enemy %d has been healed by a hit", number)
  end,
  speed = function(get, number)
    expect(get("last_speed") < FASTEST + 0.01, "enemy %d flies too fast", number)
  end,
}
local RULE = "thaw"  -- Each is another bug's.

function check(world)
  local tree = world["SceneTree::singleton"]
  if not tree or not tree.current_scene then return end
  local enemies = children_of(children_of(tree.current_scene)[0])
  local places = places_in(enemies[0].script_instance.script.reference)
  for number = 0, ENEMIES - 1 do RULES[RULE](reader_for(enemies[number], places), number) end
end
