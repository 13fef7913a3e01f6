#include "cli/options/artist_option.h"

#include <pwd.h>
#include <unistd.h>

namespace ferry {

void ArtistOption::add_to(CLI::App& command) {
  command
      .add_option(
          "--artist", name_,
          "Whose job it is (default: your user name). With a token, it is always the token's")
      ->type_name("NAME");
}

std::string ArtistOption::name() const {
  if (!name_.empty()) return name_;
  if (const passwd* user = ::getpwuid(::getuid())) return user->pw_name;
  return std::to_string(::getuid());
}

}  // namespace ferry
