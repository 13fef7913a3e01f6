#include "cli/options/node_options.h"

#include "base/system/notes.h"
#include "cli/ops/signals.h"
#include "cli/options/config_file.h"
#include "cli/options/options.h"

namespace ferry {
namespace {}  // namespace

HostPort parse_address(const std::string& text) {
  return HostPort::parse(text.find(':') == std::string::npos ? "127.0.0.1:" + text : text);
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name, HostPort& address,
                                const std::string& description) {
  const auto take = [&address](const std::string& text) { address = parse_address(text); };
  return add_parsed_option(command, name, take, description)
      ->type_name("[HOST:]PORT")
      ->default_str(address.text());
}

CLI::Option* add_secrets_option(CLI::App& command, std::optional<Secrets>& secrets) {
  const auto take = [&secrets](const std::string& folder) {
    secrets.emplace(std::filesystem::absolute(folder));
  };
  return add_parsed_option(command, "--secrets", take, "The folder that `ferry secrets` made")
      ->type_name("DIR");
}

void add_role_options(CLI::App& command, LogStyle& log) {
  add_config_option(command);
  log.role = command.get_name();
  const auto take = [&log](const std::string& text) {
    if (text != "text" && text != "json") throw BadInput("'{}' is not text or json", text);
    log.json = text == "json";
  };
  add_parsed_option(command, "--log-format", take, "Of the log, which goes to standard error")
      ->type_name("text|json")
      ->default_str("text");
}

void NodeOptions::add_to(CLI::App& command) {
  add_role_options(command, log);
  command
      .add_option("--name", name,
                  "Unique among the farm's nodes of this role, and the same after a restart "
                  "(default: the host name)")
      ->type_name("NAME")
      ->each([](const std::string& text) {
        if (text.empty()) throw BadInput("--name: is empty; leave it out to use the host name");
      });
  add_address_option(command, "--listen", listen,
                     "Where other nodes connect. Anywhere but on loopback, that needs --secrets");
  add_secrets_option(command, secrets);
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

std::optional<Bits256> NodeOptions::farm_key() const {
  check_exposure("--listen", listen, secrets);
  return secrets ? std::optional(secrets->farm_key()) : std::nullopt;
}

void run_until_stopped(AsioRuntime& runtime, const std::string& description,
                       const std::function<void()>& last_words) {
  const OnInterruption stop([&] {
    runtime.info("stopping, as asked");
    runtime.flush_log();
    if (last_words) last_words();
    std::_Exit(EXIT_SUCCESS);
  });
  runtime.info("started {}", description);
  try {
    runtime.run();
  } catch (const std::exception& error) {
    // Unwinding any further would destroy the role under the threads that are working for it.
    runtime.flush_log();
    print_note("ferry: {}\n", error.what());
    std::_Exit(Failure::kExitCode);
  }
}

}  // namespace ferry
