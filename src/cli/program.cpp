#include "cli/program.h"

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <iostream>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/signals.h"

namespace ferry {
namespace {

constexpr const char* kFooter = R"(Examples:
  ferry generate harbor --size 200MB -o harbor
  ferry render harbor --shot waterfront --spp 16 -o waterfront.exr
  ferry bake kitchen.pbrt -o kitchen && ferry info kitchen
  ferry diff a.exr b.exr

`ferry COMMAND --help` describes a command.
Exit codes: 0 done, 1 failed, 2 bad usage or bad input, 75 refused for now.)";

constexpr size_t kHelpColumns = 100;

// CLI11 indents each line of an option's description, but breaks none.
class WrappingFormatter final : public CLI::Formatter {
 public:
  std::string make_option_desc(const CLI::Option* option) const override {
    std::string text = option->get_description();
    const size_t width = kHelpColumns - get_column_width();
    for (size_t start = 0; text.size() - start > width;) {
      const size_t end = text.find_last_of(" \n", start + width);
      if (end == std::string::npos || end < start) break;
      text[end] = '\n';
      start = end + 1;
    }
    return text;
  }
};

// In the order that --help lists them.
void add_commands(CLI::App& program) {
  add_bake_command(program);
  add_generate_command(program);
  add_info_command(program);
  add_shot_command(program);
  add_render_command(program);
  add_diff_command(program);
  add_farm_command(program);
  add_secrets_command(program);
  add_token_command(program);
  add_etcd_command(program);
  add_coordinator_command(program);
  add_worker_command(program);
  add_push_command(program);
  add_scenes_command(program);
  add_remove_command(program);
  add_submit_command(program);
  add_refine_command(program);
  add_wait_command(program);
  add_preview_command(program);
  add_status_command(program);
  add_explain_command(program);
  add_cancel_command(program);
  add_pause_commands(program);
  add_priority_command(program);
  add_drain_command(program);
  add_forget_command(program);
  add_doctor_command(program);
}

[[noreturn]] void reject_usage(const CLI::App& program, const CLI::ParseError& error) {
  if (const auto chosen = program.get_subcommands(); !chosen.empty()) {
    throw BadInput("{}; see `ferry {} --help`", error.what(), chosen.front()->get_name());
  }
  if (const auto words = program.remaining(); !words.empty()) {
    throw BadInput("'{}' is not a command; see `ferry --help`", words.front());
  }
  throw BadInput("a command is needed\n\n{}", program.help());
}

int run_command(int argc, char** argv) {
  CLI::App program("Ferry: a path tracer for scenes that fit on no one machine.", "ferry");
  program.set_version_flag("--version", "ferry " FERRY_VERSION, "Print the version and exit");
  program.require_subcommand(1);
  program.formatter(std::make_shared<WrappingFormatter>());
  add_commands(program);
  program.footer(kFooter);  // Only now, or each command would inherit it.
  try {
    program.parse(argc, argv);
    return 0;
  } catch (const CLI::Success& request) {
    return program.exit(request);
  } catch (const CLI::RuntimeError& verdict) {
    return verdict.get_exit_code();
  } catch (const CLI::ParseError& error) {
    reject_usage(program, error);
  }
}

void finish_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0 || !std::cout.flush()) {
    throw Failure("cannot write to standard output: {}", std::generic_category().message(errno));
  }
}

int report(int exit_code, const char* message) {
  std::fprintf(stderr, "ferry: %s\n", message);
  return exit_code;
}

}  // namespace

int run_program(int argc, char** argv) {
  try {
    handle_signals();
    const int exit_code = run_command(argc, argv);
    finish_output();
    return exit_code;
  } catch (const Error& error) {
    return report(error.exit_code(), error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    const std::string message =
        fmt::format("{}: {}", error.path1().string(), error.code().message());
    return report(Failure::kExitCode, error.path1().empty() ? error.what() : message.c_str());
  } catch (const std::bad_alloc&) {
    return report(Failure::kExitCode, "out of memory; try a lower --memory or fewer --threads");
  } catch (const std::exception& error) {
    return report(Failure::kExitCode, error.what());
  }
}

}  // namespace ferry
