#pragma once

#include <CLI/CLI.hpp>

#include "net/asio_runtime.h"
#include "net/host_port.h"

// What `ferry worker` and `ferry coordinator` share.
namespace ferry {

CLI::Option* add_address_option(CLI::App& command, const std::string& name, HostPort& address,
                                const std::string& description);

// --config and --log-format, which `ferry etcd` has too.
void add_role_options(CLI::App& command, LogStyle& log);

struct NodeOptions {
  void add_to(CLI::App& command);

  // By which other machines reach a socket that is bound there.
  std::string advertised_host(const HostPort& bound) const;

  std::string name = own_host_name();
  HostPort listen;
  std::string advertise;
  LogStyle log;
};

// A node may be killed at any moment, and so has nothing to put in order. It does not even wait for
// its threads: SIGTERM and SIGINT end it at once, with exit code 0.
void run_until_stopped(AsioRuntime& runtime, const std::string& description);

}  // namespace ferry
