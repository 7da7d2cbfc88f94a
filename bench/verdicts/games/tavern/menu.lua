-- What designers edit.
DRINKS = {
  { name = "ale", price = 3, cask = 12 },
  { name = "cider", price = 4, cask = 10 },
  { name = "mead", price = 7, cask = 6 },
}

FOLK = {
  { name = "farmer", patience = 160, thirst = 1 },
  { name = "sailor", patience = 110, thirst = 1 },
  { name = "dwarf", patience = 200, thirst = 2 },
}

RULES = { seats = 8, delivery_steps = 70, rent = 20, song_steps = 50 }
