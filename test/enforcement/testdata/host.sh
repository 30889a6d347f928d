#!/bin/sh
# Runs "$@" on a host that has the recipe in $RECIPE installed, with the files in
# $FILES. It must run in a new mount namespace: it hides this machine's accounts and configuration.
set -eu
for directory in /etc /run /home /usr/local /var/lib /var/log; do
  mount -t tmpfs -o mode=755 tmpfs "$directory"
done
umask 022
mkdir -p /etc/pam.d /etc/sudoers.d /etc/ssh /etc/bulwark /run/sshd /usr/local/bin /usr/local/sbin /home/keys
cat >/etc/passwd <<END
root:x:0:0::/:/bin/sh
sshd:x:100:100::/run/sshd:/usr/sbin/nologin
eng-0000:x:2000:2000::/home:/bin/sh
eng-0001:x:2001:2000::/home:/bin/sh
END
printf 'root:x:0:\nsudo:x:2000:\n' >/etc/group
printf '127.0.0.1 localhost %s\n' "$(uname -n)" >/etc/hosts
printf '%s: files\n' passwd group shadow hosts >/etc/nsswitch.conf
for service in sshd sudo; do
  { cat "$RECIPE/$service.pam"; printf '%s required pam_permit.so\n' account session; } >"/etc/pam.d/$service"
done

touch /usr/local/bin/bulwark
mount --bind "$BINARY" /usr/local/bin/bulwark
cp "$RECIPE/bulwark-pam" /usr/local/sbin/
cp "$FILES/council.json" "$FILES/host.key" /etc/bulwark/
echo host/north/web-1 >/etc/bulwark/resource
install -m 440 "$RECIPE/sudoers" /etc/sudoers.d/bulwark
# A file that sudo reads later must not let one approval serve several calls.
printf '%s timestamp_timeout=15\n' Defaults Defaults:%sudo >/etc/sudoers.d/local
printf '%s\n' '%sudo ALL=(root) /bin/sh, /usr/bin/true' '@includedir /etc/sudoers.d' >/etc/sudoers
cp "$RECIPE/sshd.conf" /etc/ssh/sshd_config
install -m 644 "$FILES/user.pub" /home/keys/all
cd /
exec "$@"
