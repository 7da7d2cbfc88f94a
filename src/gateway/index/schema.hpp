#pragma once

#include "cache/page_file.hpp"

// docs/formats/gateway-index.md explains the tables.
namespace tickrec::gateway {

// Of the tables, and of all that is encoded in them. An index of another version is built again.
constexpr uint64_t kIndexVersion = 2;

inline cache::Place with_version(cache::Place place) {
  place.seed += kIndexVersion;
  return place;
}

constexpr const char* kSchema = R"(
  CREATE TABLE progress (id INTEGER PRIMARY KEY, saved BLOB);
  CREATE TABLE groups (id INTEGER PRIMARY KEY, marks INTEGER, likeness BLOB);
  CREATE TABLE cards (row INTEGER PRIMARY KEY, id BLOB, grp INTEGER, made INTEGER, session BLOB,
                      words BLOB, details BLOB);
  CREATE UNIQUE INDEX cards_by_id ON cards (id);
  CREATE INDEX cards_by_group ON cards (grp, session);
  CREATE INDEX cards_by_age ON cards (made, id);
  CREATE INDEX cards_by_session ON cards (session);
  CREATE TABLE bodies (row INTEGER PRIMARY KEY, grp INTEGER, card_hash INTEGER, body BLOB);
  CREATE TABLE holds (id BLOB PRIMARY KEY, mark BLOB) WITHOUT ROWID;
  CREATE TABLE sessions (row INTEGER PRIMARY KEY, id BLOB, started INTEGER, names BLOB);
  CREATE UNIQUE INDEX sessions_by_id ON sessions (id);
  CREATE INDEX sessions_by_start ON sessions (started, id);
  CREATE TABLE session_bodies (row INTEGER PRIMARY KEY, body BLOB);
  CREATE TABLE parts (recorder BLOB, listing INTEGER, session BLOB,
                      PRIMARY KEY (recorder, listing, session)) WITHOUT ROWID;
)";

}  // namespace tickrec::gateway
