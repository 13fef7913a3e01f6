#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/installation.h"
#include "protocol/kernel_probe.h"

namespace ferry {
namespace {

void show_version(const std::filesystem::path& program) {
  fmt::print("{}:\n", program.string());
  std::fflush(stdout);
  std::string name = program;
  std::string flag = "--version";
  const std::array<char*, 3> arguments{name.data(), flag.data(), nullptr};
  pid_t child = 0;
  if (const int error =
          posix_spawn(&child, name.c_str(), nullptr, nullptr, arguments.data(), environ)) {
    throw Failure("{}: cannot start: {}", name, std::generic_category().message(error));
  }
  int status = 0;
  if (waitpid(child, &status, 0) != child || status != 0) {
    throw Failure("{}: starts, and then fails", name);
  }
}

}  // namespace

void add_doctor_command(CLI::App& program) {
  program.add_subcommand("doctor", "Check that ferry and etcd run here, and show the kernel probe")
      ->callback([] {
        show_version(own_program());
        show_version(find_etcd());
        fmt::print("Kernel probe: {:016x}\n", kernel_probe());
      });
}

}  // namespace ferry
