/* Trucks haul cargo between depots while raiders hunt them. Nothing is described. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { MAX_TRUCKS = 8, MAX_RAIDERS = 16, DEPOTS = 4 };
#define ROAD_LENGTH 240
#define FUEL_TANK 600
#define FULL_HULL 100
#define FLAG_ARMOURED 1
#define FLAG_BOOSTED 2

typedef enum { CARGO_ORE, CARGO_GRAIN, CARGO_GLASS, NUM_CARGO } Cargo;
typedef enum { SKY_CLEAR, SKY_RAIN, SKY_DUST } Sky;
typedef enum { EVENT_RESTOCK, EVENT_AIRDROP, EVENT_WEATHER } EventKind;

typedef struct {
  const char* name;
  int price;
  int weight;
} CargoInfo;

typedef struct {
  const char* name;
  int health;
  int damage;
  float speed;
} RaiderInfo;

typedef struct Contract {
  struct Contract* next;
  Cargo cargo;
  int reward;
  uint64_t due;
} Contract;

typedef struct {
  uint32_t client;
  char name[16];
  float x;
  int fuel;
  short hull;
  int cash;
  unsigned flags;
  int load[NUM_CARGO];
  uint64_t boost_until;
  Contract* contract;
} Truck;

typedef struct World World;
typedef struct Raider {
  struct Raider* next;
  const RaiderInfo* info;
  void (*think)(World*, struct Raider*);
  Truck* target;
  float x;
  int health;
  int cooldown;
} Raider;

typedef struct {
  EventKind kind;
  uint64_t at;
  union {
    struct {
      int depot, crates;
    } restock;
    struct {
      uint32_t client;
      int litres;
    } airdrop;
    Sky sky;
  };
} Event;

typedef struct {
  float position;
  int stock[NUM_CARGO];
  int visits;
} Depot;

struct World {
  uint64_t random;
  uint64_t now;
  Sky sky;
  Truck* trucks[MAX_TRUCKS];
  Depot depots[DEPOTS];
  Raider pool[MAX_RAIDERS];
  Raider* spare;
  Raider* raiders;
  Contract* offers;
  Event* events;
  int event_count, event_capacity;
  uint8_t* potholes;
};

typedef struct {
  float truck_speed;
  float gun_range;
  int gun_damage;
  int late_fine;
} Tuning;

typedef struct {
  int kills;
  int wrecks;
  int deliveries;
  int64_t turnover;
} Stats;

extern const CargoInfo cargo_info[NUM_CARGO];
extern const RaiderInfo raider_info[];
extern Tuning tuning;
extern Stats stats;
int roll(World* w, int sides);
void say(uint32_t client, const char* format, ...);
