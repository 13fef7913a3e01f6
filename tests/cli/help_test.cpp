#include <gmock/gmock.h>

#include <CLI/CLI.hpp>
#include <regex>

#include "cli/program.h"

namespace ferry {
namespace {

std::vector<CLI::App*> with_descendants(CLI::App& program) {
  std::vector<CLI::App*> all = {&program};
  for (size_t i = 0; i < all.size(); ++i) {
    for (CLI::App* command : all[i]->get_subcommands(nullptr)) all.push_back(command);
  }
  return all;
}

// As the shell would pass them on.
std::vector<std::string> examples_in(const std::string& help) {
  const std::string joined = std::regex_replace(help, std::regex(R"(\\\n)"), "");
  std::istringstream lines(joined.substr(joined.rfind("Examples:\n")));
  std::vector<std::string> examples;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("  ferry ")) examples.push_back(line.substr(0, line.find('>')));
  }
  return examples;
}

// Each option's value is checked, but the command does not run.
void parse(const std::string& line) {
  CLI::App program;
  define_program(program);
  program.parse_complete_callback([] { throw CLI::Success(); });
  try {
    program.parse(line, true);
  } catch (const CLI::Success&) {
    return;
  }
  ADD_FAILURE() << "it ran: " << line;
}

TEST(Help, EveryCommandHasExamplesThatParse) {
  CLI::App program;
  define_program(program);
  for (const CLI::App* command : with_descendants(program)) {
    const std::vector<std::string> examples = examples_in(command->help());
    EXPECT_FALSE(examples.empty()) << "give " << command->get_name() << " one in cli/help.cpp";
    for (const std::string& example : examples) EXPECT_NO_THROW(parse(example)) << example;
  }
}

TEST(Help, ABadExampleWouldBeCaught) {
  EXPECT_ANY_THROW(parse("ferry render harbor -o a.exr --samples 4"));
  EXPECT_ANY_THROW(parse("ferry render harbor -o a.exr --resolution 960"));
  EXPECT_ANY_THROW(parse("ferry refine 17"));
}

}  // namespace
}  // namespace ferry
