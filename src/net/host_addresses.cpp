#include "net/host_addresses.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "base/system/detached_thread.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kLookUpPatience = 250ms;

bool has_ended(const std::shared_future<HostAddresses::Addresses>& lookup) {
  return lookup.valid() && lookup.wait_for(0s) == std::future_status::ready;
}

bool has_answered(const std::shared_future<HostAddresses::Addresses>& lookup) {
  return has_ended(lookup) && !lookup.get().empty();
}

}  // namespace

// It is never destroyed, since threads that are not joined may use it.
HostAddresses& HostAddresses::of_this_process() {
  static auto& addresses = *new HostAddresses;
  return addresses;
}

HostAddresses::Addresses HostAddresses::ask_the_system(const std::string& host) {
  asio::io_context unused;
  std::error_code error;
  Addresses addresses;
  for (const auto& entry : asio::ip::tcp::resolver(unused).resolve(
           host, "0", asio::ip::tcp::resolver::numeric_service, error))
    addresses.push_back(entry.endpoint().address());
  return addresses;
}

HostAddresses::Addresses HostAddresses::find(const std::string& host) {
  std::error_code not_numeric;
  const asio::ip::address numeric = asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return {numeric};

  std::unique_lock lock(mutex_);
  Name& name = names_[host];
  if (has_answered(name.newer)) name.addresses = name.newer.get();
  if (!name.newer.valid() || has_ended(name.newer)) {
    name.newer = start_lookup(host);
    name.asked_at = Clock::now();
  }
  const Name asked = name;
  lock.unlock();
  if (asked.addresses.empty()) return asked.newer.get();
  asked.newer.wait_until(asked.asked_at + kLookUpPatience);
  return has_answered(asked.newer) ? asked.newer.get() : asked.addresses;
}

std::shared_future<HostAddresses::Addresses> HostAddresses::start_lookup(
    const std::string& host) const {
  const auto answer = std::make_shared<std::promise<Addresses>>();
  std::shared_future<Addresses> awaited = answer->get_future();
  try {
    start_detached_thread([answer, lookup = lookup_, host] { answer->set_value(lookup(host)); });
  } catch (const std::system_error&) {
    answer->set_value({});
  }
  return awaited;
}

}  // namespace ferry
