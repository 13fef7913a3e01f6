#include "cli/ops/secrets.h"

#include <sys/stat.h>

#include "base/error.h"
#include "base/system/file.h"
#include "net/authority.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Sets the umask while it lives, so that new files are private from the moment they are created.
class PrivateFiles {
 public:
  PrivateFiles() = default;
  ~PrivateFiles() { ::umask(usual_); }
  PrivateFiles(const PrivateFiles&) = delete;
  PrivateFiles& operator=(const PrivateFiles&) = delete;

 private:
  mode_t usual_ = ::umask(S_IRWXG | S_IRWXO);
};

std::string read_text(const fs::path& path) { return std::string(text_of(read_file(path))); }

std::string read_secret(const fs::path& path) {
  std::string text = read_text(path);
  if ((fs::status(path).permissions() & fs::perms::others_read) != fs::perms::none) {
    throw BadInput("{}: any user of this machine may read it; run `chmod o-r` on it",
                   path.string());
  }
  return text;
}

// A key that anybody could read does not hand that on to its successor.
void renew_key(const fs::path& path, std::string_view key) {
  std::error_code absent;
  fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, absent);
  const PrivateFiles all;
  write_file_keeping_access(path, bytes_of(key));
}

}  // namespace

void Secrets::make(const std::vector<std::string>& hosts) const {
  const bool is_new = !fs::exists(authority_file());
  const CertifiedKey authority =
      is_new ? create_ca()
             : CertifiedKey{read_text(authority_file()), read_secret(authority_key_file())};
  const CertifiedKey server = certify_hosts(authority, hosts);
  if (const PrivateFiles all; is_new) fs::create_directories(folder_);
  if (!fs::exists(farm_key_file()))
    write_secret_file(farm_key_file(), to_hex(draw_secret()) + "\n");
  if (!fs::exists(tokens().file())) write_file_atomically(tokens().file(), {});
  if (is_new) {
    write_secret_file(authority_key_file(), authority.key);
    write_file_atomically(authority_file(), bytes_of(authority.certificate));
  }
  renew_key(key_file(), server.key);
  write_file_keeping_access(certificate_file(), bytes_of(server.certificate));
  write_file_keeping_access(etcd_client_file(),
                            bytes_of(certify_nameless_client(authority, server.key)));
}

bool Secrets::is_whole() const {
  const std::array files{farm_key_file(), authority_file(), certificate_file(), key_file(),
                         tokens().file()};
  return std::ranges::all_of(files, [](const fs::path& file) { return fs::exists(file); });
}

std::string Secrets::authority() const { return read_text(authority_file()); }

FarmAddress Secrets::admit(const pb::Caller& bearer,
                           const std::vector<std::string>& coordinators) const {
  FarmAddress farm{coordinators, authority()};
  farm.tls();  // Throws now, so that no token is issued for an unusable farm file.
  farm.token = tokens().issue(bearer);
  return farm;
}

Bits256 Secrets::farm_key() const {
  const std::string text = read_secret(farm_key_file());
  if (const auto key = from_hex(text.substr(0, text.find('\n')))) return *key;
  throw BadInput("{}: is not a key that `ferry secrets` made", farm_key_file().string());
}

Tls Secrets::tls() const { return tls_with(certificate_file()); }

Tls Secrets::tls_for_etcd_user() const {
  if (fs::exists(etcd_client_file())) return tls_with(etcd_client_file());
  throw BadInput(
      "{}: --etcd-user needs this file; run `ferry secrets` again, and copy it here with "
      "server.pem and server.key",
      etcd_client_file().string());
}

Tls Secrets::tls_with(const fs::path& certificate_path) const {
  const std::string authority = read_text(authority_file());
  const std::string certificate = read_text(certificate_path);
  const std::string key = read_secret(key_file());
  try {
    return Tls(authority, certificate, key);
  } catch (const BadInput& error) {
    throw BadInput("{}: {}", folder_.string(), error.what());
  }
}

Tls Secrets::tls_for(const std::string& host) const {
  Tls own = tls();
  if (own.certifies(host)) return own;
  throw BadInput(
      "{}: is not for {}, by which others are to reach this machine; run `ferry secrets` again, "
      "with that too among its --hosts",
      certificate_file().string(), host);
}

void check_exposure(const std::string& option, const HostPort& listen,
                    const std::optional<Secrets>& secrets) {
  if (secrets || is_loopback(listen.host)) return;
  throw BadInput(
      "{}: other machines could connect to {}, and that needs the farm's secrets. Make them once "
      "with `ferry secrets DIR --hosts HOST,...`, and give every node --secrets DIR",
      option, listen.text());
}

std::string read_password(const fs::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string text = read_secret(path);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  text = text.substr(0, text.find_first_of("\r\n"));
  if (text.empty()) throw BadInput("{}: its first line has no password", path.string());
  return text;
}

void make_only_private_files() { ::umask(S_IRWXG | S_IRWXO); }

void write_secret_file(const fs::path& path, std::string_view text) {
  const PrivateFiles all;
  write_file_atomically(path, bytes_of(text));
}

}  // namespace ferry
