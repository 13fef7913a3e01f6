#include "net/link_tls.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "net/openssl.h"

namespace ferry {
namespace {

constexpr std::string_view kOnlyNode = "to ";
constexpr std::string_view kAnyNodeExcept = "not ";

// A host's name may be longer than OpenSSL allows an identity to be, so its digest stands for it.
std::string identity_of(std::string_view rule, const Address& address) {
  return std::string(rule) + to_hex(sha256(bytes_of(address)));
}

}  // namespace

// OpenSSL's callbacks: a BIO over the session's input and output, and the lookups of the key.
struct TlsSession::Callbacks {
  static TlsSession& session_of(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* into, size_t size, size_t* count) {
    ByteView& input = session_of(bio).input_;
    *count = std::min(size, input.size());
    text_of(input).copy(into, *count);
    input = input.subspan(*count);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return static_cast<int>(*count > 0);
  }

  static int write(BIO* bio, const char* data, size_t size, size_t* count) {
    append(*session_of(bio).output_, bytes_of(std::string_view(data, size)));
    *count = size;
    return 1;
  }

  static long control(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1 : 0; }

  static const BIO_METHOD* bio_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = checked(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "link"));
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, control);
      return made;
    }();
    return method;
  }

  static unsigned give_key(const TlsSession& session, uint8_t* key) {
    std::ranges::copy(session.node_.key_, key);
    return sizeof(Bits256);
  }

  static unsigned dialler_key(SSL* ssl, const char*, char* identity, unsigned, uint8_t* key,
                              unsigned) {
    const TlsSession& session = session_of(SSL_get_rbio(ssl));
    std::copy_n(session.identity_.c_str(), session.identity_.size() + 1, identity);
    return give_key(session, key);
  }

  static unsigned listener_key(SSL* ssl, const char* identity, uint8_t* key, unsigned) {
    const TlsSession& session = session_of(SSL_get_rbio(ssl));
    return session.node_.answers_to(identity) ? give_key(session, key) : 0;
  }
};

TlsSession::TlsSession(const LinkTls& node, std::string identity)
    : node_(node), identity_(std::move(identity)), ssl_(nullptr, SSL_free) {
  if (is_dialler()) start();
}

TlsSession::~TlsSession() = default;

void TlsSession::start() {
  ssl_.reset(checked(SSL_new(node_.context_.get())));
  BIO* bio = checked(BIO_new(Callbacks::bio_method()));
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (is_dialler()) {
    SSL_set_connect_state(ssl_.get());
    // No authority is trusted, so a server that offers a certificate in place of the key fails.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

bool TlsSession::receive(ByteView input, Bytes& output,
                         const std::function<bool(ByteView)>& on_plaintext) {
  output_ = &output;
  if (!ssl_) return receive_client_hello(input);
  input_ = input;
  ERR_clear_error();
  if (!is_established() && !shake_hands()) return false;
  return !is_established() || decrypt(on_plaintext);
}

// OpenSSL is given the first record only when all of it has come, and the link ends unless that
// record was made with the key. So no stranger keeps a session's memory, or causes a key exchange.
bool TlsSession::receive_client_hello(ByteView input) {
  if (client_hello_.size() + input.size() > kMaxClientHelloBytes) return false;
  append(client_hello_, input);
  if (!client_hello_.empty() && client_hello_[0] != SSL3_RT_HANDSHAKE) return false;
  if (client_hello_.size() < SSL3_RT_HEADER_LENGTH) return true;
  const size_t record_bytes = SSL3_RT_HEADER_LENGTH + (client_hello_[3] << 8 | client_hello_[4]);
  if (client_hello_.size() < record_bytes) return record_bytes <= kMaxClientHelloBytes;

  const Bytes hello = std::exchange(client_hello_, {});
  start();
  input_ = hello;
  ERR_clear_error();
  return shake_hands() && has_keyed_hello();
}

bool TlsSession::shake_hands() {
  const int outcome = SSL_do_handshake(ssl_.get());
  if (outcome != 1 && SSL_get_error(ssl_.get(), outcome) != SSL_ERROR_WANT_READ) return false;
  SSL_free_buffers(ssl_.get());  // It keeps those that are in use.
  return outcome != 1 || has_keyed_hello();
}

bool TlsSession::decrypt(const std::function<bool(ByteView)>& on_plaintext) {
  std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (!input_.empty()) {
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), record.data(), record.size(), &size) != 1) {
      const bool wants_more = SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ;
      SSL_free_buffers(ssl_.get());
      return wants_more;
    }
    if (!on_plaintext(ByteView(record).first(size))) return false;
  }
  return true;
}

void TlsSession::encrypt(ByteView plaintext, Bytes& output) {
  FERRY_ASSERT(is_established());
  output_ = &output;
  if (plaintext.empty()) return;
  if (records_under_key_ >= kRecordsPerKey) {
    checked(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED));
    records_under_key_ = 0;
  }
  records_under_key_ += 1 + plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  size_t written = 0;
  checked(SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written));
}

// OpenSSL treats a pre-shared key as a session that is resumed.
bool TlsSession::has_keyed_hello() const { return ssl_ && SSL_session_reused(ssl_.get()) == 1; }

bool TlsSession::is_established() const { return ssl_ && SSL_is_init_finished(ssl_.get()) == 1; }

size_t TlsSession::held_bytes() const {
  if (!ssl_) return client_hello_.size();
  const bool is_within_a_record =
      SSL_has_pending(ssl_.get()) == 1 || std::string_view(SSL_rstate_string(ssl_.get())) == "RB";
  return is_within_a_record ? SSL3_RT_MAX_PACKET_SIZE : 0;
}

LinkTls::LinkTls(const Bits256& farm_key, const Address& own, std::vector<Address> aliases)
    : key_(farm_key),
      own_identity_(identity_of(kOnlyNode, own)),
      identity_for_aliases_(identity_of(kAnyNodeExcept, own)),
      aliases_(std::move(aliases)),
      context_(owned(SSL_CTX_new(TLS_method()), SSL_CTX_free)) {
  SSL_CTX* context = context_.get();
  checked(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION));
  checked(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256"));
  checked(SSL_CTX_set1_groups_list(context, "X25519"));
  checked(SSL_CTX_set_num_tickets(context, 0));
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_client_callback(context, TlsSession::Callbacks::dialler_key);
  SSL_CTX_set_psk_server_callback(context, TlsSession::Callbacks::listener_key);
}

std::unique_ptr<TlsSession> LinkTls::dial(const Address& to) const {
  const bool is_alias = std::ranges::count(aliases_, to) > 0;
  return std::unique_ptr<TlsSession>(
      new TlsSession(*this, is_alias ? identity_for_aliases_ : identity_of(kOnlyNode, to)));
}

std::unique_ptr<TlsSession> LinkTls::accept() const {
  return std::unique_ptr<TlsSession>(new TlsSession(*this, ""));
}

bool LinkTls::answers_to(std::string_view identity) const {
  if (identity.starts_with(kAnyNodeExcept)) return identity != identity_for_aliases_;
  return identity == own_identity_;
}

}  // namespace ferry
