#!/bin/sh
# Installs the folder that `referendum deploy hosts` made for this host, and starts the replicas that are new.
# It is safe to repeat: it never touches a replica's directory that holds anything, and restarts nothing.
# Given a directory, it only puts the files beneath that, as for an image.
set -eu
root=${1:+$(realpath "$1")}
cd "$(dirname "$0")"
umask 022

if [ -z "$root" ] && ! id referendum >/dev/null 2>&1; then
	useradd --system --home-dir /var/lib/referendum referendum
fi

# systemd gives each directory to that user when it starts the unit.
for replica in var/lib/*/*; do
	case $replica in *.unfinished-*) continue ;; esac
	target=$root/$replica
	if [ -d "$target" ] && [ "$(ls -A "$target")" = lost+found ]; then
		echo "$target has only lost+found: mount that disk at $(dirname "$target"), and run this again" >&2
		exit 1
	fi
	# systemd makes a lost directory anew, and empty, whenever it restarts the unit.
	if [ -e "$target" ] && [ -n "$(ls -A "$target")" ]; then
		echo "kept $target"
		continue
	fi
	mkdir -p "$(dirname "$target")"
	rm -rf "$target.unfinished"
	(umask 077 && cp -R "$replica" "$target.unfinished")
	sync -f "$target.unfinished"
	mv -T "$target.unfinished" "$target"
	echo "made $target"
done

mkdir -p "$root/etc/systemd/system"
cp -R --no-preserve=mode etc/systemd/system/. "$root/etc/systemd/system/"
sync -f "$root/var/lib" "$root/etc"
[ -z "$root" ] || exit 0

systemctl daemon-reload
for file in etc/systemd/system/*.service; do
	unit=$(basename "$file")
	systemctl --quiet is-enabled "$unit" || systemctl --no-block enable --now "$unit"
done
