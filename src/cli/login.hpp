#pragma once

#include "protocol/settings.hpp"
#include "protocol/sign_in.pb.h"

// The token that `tickrec login` keeps in a file, and its renewal. Past half its life, a command
// has it renewed in the background. Only one that is about to expire is waited for.
namespace tickrec::cli {

// Nothing, if there is no such file. Throws kInvalid if it cannot be used.
std::optional<protocol::Login> read_login(const std::filesystem::path& file);

// Renews `fresh` and stores that. Throws, and then stores nothing.
protocol::Login begin_login(const protocol::Settings& settings, protocol::Login fresh);
// Renews what is stored if that is due, and no other process has just tried. A failure is stored
// too, and not thrown.
protocol::Login renew_login(const protocol::Settings& settings);

// Tells the provider, if it can, and deletes the file. False if there was none.
bool end_login(const protocol::Settings& settings);

// If the settings name a login and no token, this gives them its token, and the ones that follow.
void use_login(protocol::Settings& settings);

}  // namespace tickrec::cli
