/* A game exports little, so that nothing in it binds to the program that loads it. */
{
  global: tickrec_enter; tickrec_game_definition; exported_*;
  local: *;
};
