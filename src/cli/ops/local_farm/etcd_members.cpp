#include "cli/ops/local_farm/etcd_members.h"

#include <algorithm>

#include "base/error.h"
#include "base/system/file.h"
#include "cli/ops/etcd/member.h"
#include "cli/ops/etcd/member_folder.h"
#include "cli/ops/local_farm/processes.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

fs::path formed_mark(const FarmRecord& farm) { return fs::path(farm.dir) / "etcd-formed"; }

EtcdMember member_of(const FarmRecord& farm, const FarmProcess& process) {
  const auto option = std::ranges::find(process.command, "--listen-client-urls");
  FERRY_ASSERT(process.command.end() - option > 1);
  return EtcdMember::at(*std::next(option), {farm.tls()});
}

}  // namespace

void prepare_etcd(const FarmRecord& farm) {
  std::vector<FarmProcess> empty;
  bool has_elected = false;
  for (const FarmProcess& process : farm.processes) {
    if (process.role != "etcd") continue;
    const LogEnd end = MemberFolder(process.data_dir, process.name).log_end();
    if (end.is_empty()) empty.push_back(process);
    has_elected |= end.term > 1;
  }
  if (!has_elected && !has_etcd_formed(farm)) {
    // A founding that was cut short begins again, since only all three can agree on a new token.
    for (const FarmProcess& process : farm.processes) {
      if (process.role != "etcd" || empty.empty()) continue;
      const MemberFolder folder(process.data_dir, process.name);
      folder.set_aside();
      folder.allow_founding();
    }
  } else if (empty.size() > 1) {
    throw Failure(
        "{} and {} have lost their data, and etcd can do without only one; put either back, "
        "or delete every etcd folder and {} to forget the farm's jobs and scenes",
        empty[0].data_dir, empty[1].data_dir, formed_mark(farm).string());
  }
}

std::optional<Holdup> find_etcd_holdup(const FarmRecord& farm) {
  for (const FarmProcess& process : farm.processes) {
    if (process.role != "etcd") continue;
    if (command_of(process.pid) == process.command) return Holdup{process, "has not started etcd"};
    if (!member_of(farm, process).read_revision()) return Holdup{process, "does not serve"};
  }
  return std::nullopt;
}

bool has_etcd_formed(const FarmRecord& farm) { return fs::exists(formed_mark(farm)); }

void note_etcd_formed(const FarmRecord& farm) { write_file_atomically(formed_mark(farm), {}); }

}  // namespace ferry
