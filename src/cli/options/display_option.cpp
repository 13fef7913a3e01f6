#include "cli/options/display_option.h"

#include <fmt/core.h>

#include "cli/options/options.h"

namespace ferry {

void DisplayOption::add_to(CLI::App& command) {
  const auto take = [this](const std::string& text) {
    viewer_ = std::make_shared<Viewer>(HostPort::parse(text), [text](const std::string& trouble) {
      const std::string line = fmt::format("No viewer at {} for now: {}.\n", text, trouble);
      std::fputs(line.c_str(), stderr);
    });
  };
  add_parsed_option(command, "--display", take,
                    "Show the image as it is made, in the tev viewer that listens there, such as "
                    "localhost:14158. It may be started or closed at any time")
      ->type_name("HOST:PORT");
}

}  // namespace ferry
