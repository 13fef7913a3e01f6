#include "cli/node_options.h"

#include "cli/options.h"
#include "cli/signals.h"

namespace ferry {

CLI::Option* add_address_option(CLI::App& command, const std::string& name, HostPort& address,
                                const std::string& description) {
  const auto take = [&address](const std::string& text) {
    address = HostPort::parse(text.find(':') == std::string::npos ? "127.0.0.1:" + text : text);
  };
  return add_parsed_option(command, name, take, description)
      ->type_name("[HOST:]PORT")
      ->default_str(address.text());
}

void NodeOptions::add_to(CLI::App& command) {
  command.add_option("--name", name, "Unique in the farm, and the same after a restart")
      ->type_name("NAME")
      ->required();
  add_address_option(command, "--listen", listen,
                     "Where other nodes connect. Nothing is authenticated or encrypted, so leave "
                     "loopback only on a network that you trust");
  command
      .add_option("--advertise", advertise,
                  "How others reach this machine (default: the host that it listens on, or its "
                  "host name if that is 0.0.0.0)")
      ->type_name("HOST");
}

std::string NodeOptions::advertised_host(const HostPort& bound) const {
  if (!advertise.empty()) return advertise;
  return bound.host == "0.0.0.0" || bound.host == "::" ? own_host_name() : bound.host;
}

void run_until_stopped(AsioRuntime& runtime, const std::string& first_log_line) {
  const OnInterruption stop([&runtime] {
    runtime.info("stopping, as asked");
    std::_Exit(EXIT_SUCCESS);
  });
  runtime.info("{}", first_log_line);
  try {
    runtime.run();
  } catch (const std::exception& error) {
    // Unwinding any further would destroy the role under the threads that are working for it.
    fmt::print(stderr, "ferry: {}\n", error.what());
    std::_Exit(Failure::kExitCode);
  }
}

}  // namespace ferry
