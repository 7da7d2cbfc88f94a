-- Tests edit this text in the library's file, so each edit keeps its length.
state = state or { voice = 85, applause = 0 }
local CHEER = 1
--[[ local sung = 0 ]]

-- Each waits from step 50 until step 150.
local function promise(cheers)
  state.promises = {
    function() state.applause = state.applause + 20 end,
    cheers and function() state.applause = state.applause + CHEER end or nil,
  }
end

function sing(step)
  if step == 50 then promise(CHEERS) end
  for i = 1, step == 150 and #state.promises or 0 do state.promises[i]() end
  state.voice = state.voice - 3
  --[[ sung = sung + 1 ]]
  --[[ if sung == 25 then state.voice = 1 end ]]
  --[[ if step % 30 == 0 then state.encores = (state.encores or 0) + 1 end ]]
  --[[ if step % 30 == 0 then bows = (bows or 0) + 1 end ]]
  --[[ if step == 50 then state.tired = true end ]]
  --[[ if step == 130 and not state.tired then state.voice = 1 end ]]
  --[[ if step == 50 then state["ti" .. "red"] = true end ]]
  --[[ if step == 50 then state.promises.voice = 1 end ]]
  --[[ if step == 130 and not state.promises.voice then state.voice = 1 end ]]
  if state.voice < -9 then state.voice = 85 end
  local song = tostring(math.random(1000))
  for verse in pairs({ ale = 1, bog = 1, cat = 1, dew = 1, elm = 1, fen = 1, gnu = 1 }) do
    song = song .. verse
  end
  return state.voice, song --[[ .. encore() ]]
end
