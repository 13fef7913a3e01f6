#pragma once

#include <filesystem>

#include "client/farm_address.h"
#include "coordinator/http/token_store.h"
#include "net/host_port.h"
#include "net/tls.h"

namespace ferry {

// The folder of a farm's secrets, which docs/security.md describes. A file is read only when it is
// asked for, so a machine needs only those of its role. One that is missing or wrong is BadInput.
class Secrets {
 public:
  explicit Secrets(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Makes what the folder lacks, and always a new certificate for those hosts.
  void make(const std::vector<std::string>& hosts) const;
  // Whether it has every file that some node needs to start.
  bool is_whole() const;
  // Issues a token, for the farm at those URLs.
  FarmAddress admit(const pb::Caller& bearer, const std::vector<std::string>& coordinators) const;

  std::string authority() const;  // Its certificate, in PEM.
  Bits256 farm_key() const;
  Tls tls() const;
  // The same, for a server that others know by that name.
  Tls tls_for(const std::string& host) const;
  // For a client of etcd's gateway, which refuses a certificate that could name a user.
  Tls tls_for_etcd_user() const;
  TokenStore tokens() const { return TokenStore(folder_ / "tokens"); }

  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path authority_file() const { return folder_ / "ca.pem"; }
  std::filesystem::path certificate_file() const { return folder_ / "server.pem"; }
  std::filesystem::path key_file() const { return folder_ / "server.key"; }

 private:
  Tls tls_with(const std::filesystem::path& certificate_path) const;
  std::filesystem::path etcd_client_file() const { return folder_ / "etcd-client.pem"; }
  std::filesystem::path authority_key_file() const { return folder_ / "ca.key"; }
  std::filesystem::path farm_key_file() const { return folder_ / "farm.key"; }

  std::filesystem::path folder_;
};

// Throws BadInput if listening there would open a port to other machines without authentication.
void check_exposure(const std::string& option, const HostPort& listen,
                    const std::optional<Secrets>& secrets);

// Returns the file's first line. Throws BadInput if that is empty, or anybody may read it.
std::string read_password(const std::filesystem::path& path);

// Closes to other users every file and folder that this process or its children make from now on.
void make_only_private_files();

// Writes the file atomically, readable only by its owner.
void write_secret_file(const std::filesystem::path& path, std::string_view text);

}  // namespace ferry
