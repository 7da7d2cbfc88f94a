// A whole game: players walk along a row of trees and pick the apples that grow on them.
#include <algorithm>
#include <random>
#include <tickrec/game.hpp>

struct Tree {
  int apples = 0;
  int steps_to_next_apple = 0;  // No client ever sees this.
};
TICKREC_DESCRIBE(Tree, apples, steps_to_next_apple);

struct Player {
  int tree = 0;
  int score = 0;
};
TICKREC_DESCRIBE(Player, tree, score);

struct Orchard {
  Orchard(uint64_t seed, std::string_view /*config*/) : random(seed), trees(20) {}

  void step(uint64_t /*number*/, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) {
      if (action.kind == TICKREC_ACTION_INPUT) walk(action.client, tickrec::data_of(action));
      if (action.kind == TICKREC_ACTION_LEAVE) players.erase(action.client);
    }
    for (Tree& tree : trees) {
      if (--tree.steps_to_next_apple > 0) continue;
      ++tree.apples;
      tree.steps_to_next_apple = 30 + static_cast<int>(random() % 60);
    }
  }

  void walk(uint32_t client, std::string_view way) {
    Player& player = players[client];
    player.tree = std::clamp(player.tree + (way == "left" ? -1 : 1), 0, 19);
    player.score += std::exchange(trees[player.tree].apples, 0);
    tickrec::send_message(client, "score " + std::to_string(player.score));
  }

  void draw() const {
    tickrec::draw::view(-10, -10, 210, 20);
    for (int i = 0; i < 20; ++i) tickrec::draw::circle(10.F * i, 0, trees[i].apples, 0xcc2222ff);
  }
  std::mt19937 random;
  std::vector<Tree> trees;
  std::map<uint32_t, Player> players;
};
TICKREC_DESCRIBE(Orchard, trees, players);
TICKREC_GAME(Orchard, "orchard", 30);
